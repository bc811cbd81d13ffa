/** Requests to the indexer that has served the page. `docs/reference/indexer-openapi.json` has the schemas. */

/**
 * @typedef {{ address: string, credential: string }} Account
 * @typedef {{ balance: string, next_sequence: string, credit_count: string }} AccountState
 * @typedef {Record<`${"expired" | "missing"}_${"transfer" | "credit"}_count`, string>} Gap
 * @typedef {{ next_sequence: string, credit_count: string, gap?: Gap }} AccountCounts
 * @typedef {{ transfer_id: string, sender: string, sequence: string, indexed_at: string }} Transfer
 * @typedef {{ output_index: number, recipient: string, amount: string, memo_hex: string }} Output
 * @typedef {Transfer & Output & { direction?: "debit" | "credit" }} Payment
 * @typedef {Transfer & { payments: Payment[] }} CertificateContents
 * @typedef {{ entries: Payment[], cursor: string | null, is_current: boolean, gap?: Gap }} SearchPage
 * @typedef {{ transfer_id: string, payments?: Payment[] }} FinalTransfer
 */

const REQUEST_TIMEOUT_MS = 30_000;
const PAGE_LENGTH = 25;
/** The indexer's limit. It may reset the connection of a larger upload before its error arrives. */
const MAX_FILE_BYTES = 2 << 20;

/** An error response. `code` is empty unless it has a problem document. */
export class ProblemError extends Error {
  /** @param {string} code @param {string} detail */
  constructor(code, detail) {
    super(detail);
    this.code = code;
  }
}

/**
 * Returns the header value for a header line, a value, or a signed query or token without its scheme.
 * @param {string} text
 */
export function parseCredential(text) {
  const value = text.trim().replace(/^authorization:\s*/i, "");
  if (/[^ -~]/.test(value)) throw new Error("The signed query or token has a non-ASCII character.");
  if (value === "" || value.includes(" ")) return value;
  return /^\d+\.[0-9a-f]{128}$/i.test(value) ? `QuorumPay ${value}` : `Bearer ${value}`;
}

/** @param {Response} response @returns {Promise<unknown>} */
function readJson(response) {
  return response.json();
}

/** @param {string} path @param {RequestInit} options */
async function sendRequest(path, options) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  // A redirect would forward the credential's header.
  const response = await fetch(`v1/${path}`, { ...options, signal, redirect: "error" }).catch(
    (/** @type {unknown} */ cause) => {
      throw new Error(`The indexer is unreachable (${String(cause)}).`, { cause });
    },
  );
  if (response.ok) return response;
  /** @type {Promise<{ code?: string, detail?: string }>} */
  const problem = response.json().catch(() => ({}));
  const { code = "", detail = `HTTP status ${response.status}` } = await problem;
  throw new ProblemError(code, detail);
}

/**
 * @param {Account} account
 * @param {string} path
 * @param {Record<string, string>} parameters Empty values are omitted.
 */
function sendQuery({ credential }, path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  // `Authorization` may hold the password of a proxy.
  const headers = credential ? { "QuorumPay-Authorization": credential } : undefined;
  return sendRequest(`${path}?${query.toString()}`, { headers });
}

/**
 * @param {Account} account
 * @param {string} route
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<unknown>}
 */
async function readAccountRoute(account, route, parameters) {
  const path = `accounts/${encodeURIComponent(account.address)}/${route}`;
  return readJson(await sendQuery(account, path, parameters));
}

/** @param {Account} account */
export function readState(account) {
  return /** @type {Promise<AccountState>} */ (readAccountRoute(account, "state"));
}

/** @param {Account} account */
export function readCounts(account) {
  return /** @type {Promise<AccountCounts>} */ (readAccountRoute(account, "counts"));
}

/**
 * Returns the next page that has an entry, or else the last one.
 * @param {Account} account
 * @param {{ reference: string, from: string, to: string }} filter
 * @param {string} cursor
 * @returns {Promise<SearchPage>}
 */
export async function searchPayments(account, filter, cursor = "") {
  const parameters = { ...filter, cursor, limit: String(PAGE_LENGTH) };
  const page = /** @type {SearchPage} */ (await readAccountRoute(account, "search", parameters));
  return page.entries.length || !page.cursor ? page : searchPayments(account, filter, page.cursor);
}

/** @param {Account} account @param {string} sequence */
export function findTransferBySequence(account, sequence) {
  return /** @type {Promise<FinalTransfer>} */ (readAccountRoute(account, `transfers/${sequence}`));
}

/** @param {Account} account @param {string} transferId @returns {Promise<FinalTransfer>} */
export async function findTransferById(account, transferId) {
  const response = await sendQuery(account, `transfers/${transferId}`, {
    account: account.address,
  });
  return /** @type {Promise<FinalTransfer>} */ (readJson(response));
}

/**
 * Returns the certificate file of one output, or without `outputIndex` of the whole transfer.
 * @param {Account} account @param {string} transferId @param {number} [outputIndex]
 */
export async function downloadCertificate(account, transferId, outputIndex) {
  const parameters = { account: account.address, output_index: String(outputIndex ?? "") };
  return (await sendQuery(account, `transfers/${transferId}/certificate`, parameters)).blob();
}

/** @param {Blob} file @returns {Promise<CertificateContents>} */
export async function verifyCertificate(file) {
  if (file.size > MAX_FILE_BYTES) {
    const detail = `the file has ${file.size} bytes, and a certificate at most ${MAX_FILE_BYTES}`;
    throw new ProblemError("invalid_certificate", detail);
  }
  const headers = { "Content-Type": "application/octet-stream" };
  const response = await sendRequest("certificates/verify", {
    method: "POST",
    headers,
    body: file,
  });
  return /** @type {Promise<CertificateContents>} */ (readJson(response));
}
