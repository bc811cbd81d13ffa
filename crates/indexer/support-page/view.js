/** Builds the elements that show results. Every value becomes a text node. */

import { ProblemError } from "./api.js";

/** @import { AccountCounts, AccountState, CertificateContents, Gap, Payment } from "./api.js" */

/** @type {Record<string, string>} */
const PROBLEM_TITLES = {
  unauthorized: "Access denied. Enter a current signed query of this account, or the token.",
  not_found: "Not found. This indexer may lag, so that does not prove that nothing was paid.",
  not_retained: "This indexer does not keep that history.",
  invalid_certificate: "Not valid. This file proves no payment on this network.",
  no_quorum: "The indexer cannot reach a quorum of validators.",
};

const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tagName @param {string} className @param {(Node | string)[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = Object.assign(document.createElement(tagName), { className });
  element.append(...children);
  return element;
}

/** @param {string} label @param {() => void} handleClick */
export function createButton(label, handleClick) {
  return Object.assign(createElement("button", "", label), { onclick: handleClick });
}

/** @param {"success" | "warning" | "error"} level @param {string} title @param {string} detail */
function renderNotice(level, title, detail = "") {
  return createElement("p", `notice ${level}`, createElement("strong", "", title), " ", detail);
}

/** @param {unknown} error */
export function renderError(error) {
  const message = error instanceof Error ? error.message : String(error);
  if (!(error instanceof ProblemError)) return renderNotice("error", message);
  const title = PROBLEM_TITLES[error.code] ?? "The request failed.";
  return renderNotice("error", title, `Cause: ${message}.`);
}

/** @param {string} className @param {Record<string, Node | string>} fields */
function renderFields(className, fields) {
  const items = Object.entries(fields).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
  );
  return createElement("dl", className, ...items);
}

/** @param {string} dateTime */
function renderDate(dateTime) {
  const element = createElement("time", "", DATE_FORMAT.format(new Date(dateTime)));
  return Object.assign(element, { dateTime, title: dateTime });
}

/** Drops zeros after the second decimal place. A `number` would round. @param {string} amount */
function formatAmount(amount) {
  return amount.replace(/(\.\d\d\d*?)0+$/, "$1");
}

/** Escapes invisible and directional characters, which could imitate another memo. @param {string} hex */
function renderMemo(hex) {
  const bytes = Uint8Array.from(hex.match(/../g) ?? [], (digits) => parseInt(digits, 16));
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  if (text.includes("\ufffd")) {
    return createElement(
      "span",
      "",
      createElement("em", "hint", "Bytes "),
      createElement("code", "", hex),
    );
  }
  const escaped = text
    .replaceAll("\\", "\\\\")
    .replace(
      /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800]/gu,
      (character) => `\\u{${(character.codePointAt(0) ?? 0).toString(16)}}`,
    );
  return createElement("bdi", "memo", escaped);
}

/** @param {Gap} gap */
function renderGap(gap) {
  const detail =
    `${gap.expired_transfer_count} sent and ${gap.expired_credit_count} received have passed its ` +
    `retention. It never got ${gap.missing_transfer_count} sent and ${gap.missing_credit_count} received.`;
  return renderNotice("warning", "This indexer lacks some of the account's payments.", detail);
}

/** @param {{ is_current: boolean, gap?: Gap }} page */
export function renderPageWarnings({ is_current, gap }) {
  const title = "This indexer is behind the validators.";
  const lag = is_current ? [] : [renderNotice("warning", title, "Any payment may be missing.")];
  return gap ? [...lag, renderGap(gap)] : lag;
}

/** @param {AccountState} state */
export function renderState(state) {
  const figures = renderFields("figures", {
    Balance: formatAmount(state.balance),
    "Payments received": state.credit_count,
    "Next sequence": state.next_sequence,
  });
  const source = `The indexer read this from the validators, and verified their signatures, at `;
  return [figures, createElement("p", "hint", source, renderDate(new Date().toISOString()), ".")];
}

/** @param {AccountState} state @param {AccountCounts} counts Read after `state`. */
export function renderCompleteness(state, counts) {
  if (counts.gap) return renderGap(counts.gap);
  if (
    BigInt(counts.next_sequence) >= BigInt(state.next_sequence) &&
    BigInt(counts.credit_count) >= BigInt(state.credit_count)
  ) {
    const detail = "The indexer has as many payments of this account as the validators count.";
    return renderNotice("success", "The history is complete.", detail);
  }
  const detail =
    `It has ${counts.credit_count} payments received and next sequence ${counts.next_sequence}. ` +
    "Open the account again in a few seconds.";
  return renderNotice("warning", "This indexer is behind the validators.", detail);
}

/**
 * @template T
 * @param {T[]} items
 * @param {[heading: string, className: string, renderCell: (item: T) => Node | string][]} columns
 */
function renderTable(items, columns) {
  const headings = columns.map(([heading, className]) =>
    createElement("th", className === "amount" ? className : "", heading),
  );
  const rows = items.map((item) => {
    const cells = columns.map(([, className, renderCell]) =>
      createElement("td", className, renderCell(item)),
    );
    return createElement("tr", "", ...cells);
  });
  const head = createElement("thead", "", createElement("tr", "", ...headings));
  const table = createElement("table", "", head, createElement("tbody", "", ...rows));
  return createElement("div", "scrollable", table);
}

/** @param {Payment[]} payments @param {(payment: Payment) => void} verifyPayment */
export function renderPayments(payments, verifyPayment) {
  const isDebit = (/** @type {Payment} */ payment) => payment.direction === "debit";
  return renderTable(payments, [
    ["Date", "", (payment) => renderDate(payment.indexed_at)],
    ["Direction", "", (payment) => (isDebit(payment) ? "Sent" : "Received")],
    ["Amount", "amount", (payment) => formatAmount(payment.amount)],
    ["Reference", "", (payment) => renderMemo(payment.memo_hex)],
    ["Counterparty", "code", (payment) => (isDebit(payment) ? payment.recipient : payment.sender)],
    ["Certificate", "", (payment) => createButton("Verify", () => verifyPayment(payment))],
  ]);
}

/** @param {CertificateContents} contents */
export function renderCertificate({ payments, ...transfer }) {
  const verifier = "This indexer has verified the signatures of a quorum of validators.";
  const fields = renderFields("", {
    Date: renderDate(transfer.indexed_at),
    Sender: createElement("code", "", transfer.sender),
    Sequence: transfer.sequence,
    "Transfer id": createElement("code", "", transfer.transfer_id),
  });
  if (!payments.length) {
    const title = "Cancelled. Nothing is ever paid with this sequence.";
    return [renderNotice("warning", title, verifier), fields];
  }
  const advice = "Check that the recipient, the amount and the reference are the expected ones.";
  const table = renderTable(payments, [
    ["Output", "", (payment) => String(payment.output_index)],
    ["Recipient", "", (payment) => createElement("code", "", payment.recipient)],
    ["Amount", "amount", (payment) => formatAmount(payment.amount)],
    ["Reference", "", (payment) => renderMemo(payment.memo_hex)],
  ]);
  return [renderNotice("success", "Valid and final.", `${verifier} ${advice}`), fields, table];
}

/** @param {Blob} file @param {string} name */
export function renderDownloadButton(file, name) {
  const button = createButton("Download certificate", () => {
    const href = URL.createObjectURL(file);
    Object.assign(createElement("a", ""), { href, download: name }).click();
    URL.revokeObjectURL(href);
  });
  return createElement("p", "", button);
}
