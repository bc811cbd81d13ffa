/** Connects the forms to the requests. The credential stays in its input, and is never stored. */

import * as api from "./api.js";
import * as view from "./view.js";

/** @template {HTMLElement} T @param {string} id @param {new () => T} elementType */
function getElement(id, elementType) {
  const element = document.getElementById(id);
  if (element instanceof elementType) return element;
  throw new TypeError(`#${id} is no ${elementType.name}`);
}

/** @param {string} id */
function readInput(id) {
  return getElement(id, HTMLInputElement).value.trim();
}

/** An output region, which shows only the result of its latest request. */
class Output {
  #generation = 0;

  /** @param {string} id */
  constructor(id) {
    this.element = getElement(id, HTMLDivElement);
  }

  clearResult() {
    this.#generation += 1;
    this.element.replaceChildren();
    this.element.ariaBusy = null;
  }

  /** @param {() => Promise<Node[]>} loadResult */
  async showResult(loadResult) {
    const generation = ++this.#generation;
    this.element.replaceChildren(view.createElement("p", "hint", "Loading…"));
    this.element.ariaBusy = "true";
    const nodes = await loadResult().catch((/** @type {unknown} */ error) => [
      view.renderError(error),
    ]);
    if (generation !== this.#generation) return;
    this.element.replaceChildren(...nodes);
    this.element.ariaBusy = null;
  }
}

const accountForm = getElement("account-form", HTMLFormElement);
const searchForm = getElement("search-form", HTMLFormElement);
const searchKind = getElement("search-kind", HTMLSelectElement);
const fileInput = getElement("certificate-file", HTMLInputElement);
const accountOutput = new Output("account-output");
const searchOutput = new Output("search-output");
const certificateOutput = new Output("certificate-output");

/** @returns {api.Account} */
function readAccountForm() {
  const address = readInput("address").toLowerCase();
  return { address, credential: api.parseCredential(readInput("credential")) };
}

async function loadAccount() {
  const account = readAccountForm();
  const state = await api.readState(account);
  const completeness = await api
    .readCounts(account)
    .then((counts) => view.renderCompleteness(state, counts), view.renderError);
  return [...view.renderState(state), completeness];
}

/** Returns `time` on the day of a date input, in the browser's time zone. @param {string} id @param {string} time */
function readDateBound(id, time) {
  const day = readInput(id);
  return day && new Date(`${day}T${time}`).toISOString();
}

/** @param {Parameters<typeof api.searchPayments>[1]} filter @param {string[]} cursors Those of the pages so far. */
async function loadSearchPage(filter, cursors) {
  const page = await api.searchPayments(readAccountForm(), filter, cursors.at(-1));
  const createPageButton = (/** @type {string} */ label, /** @type {string[]} */ pageCursors) =>
    view.createButton(
      label,
      () => void searchOutput.showResult(() => loadSearchPage(filter, pageCursors)),
    );
  const buttons = [
    ...(cursors.length ? [createPageButton("Newer payments", cursors.slice(0, -1)), " "] : []),
    ...(page.cursor ? [createPageButton("Older payments", [...cursors, page.cursor])] : []),
  ];
  const result = page.entries.length
    ? view.renderPayments(page.entries, showPaymentCertificate)
    : view.createElement(
        "p",
        "",
        "No payment matches. A reference must equal the whole memo, in the same letter case.",
      );
  const navigation = buttons.length ? [view.createElement("p", "", ...buttons)] : [];
  return [...view.renderPageWarnings(page), result, ...navigation];
}

/** @param {api.Account} account @param {api.FinalTransfer} transfer */
async function loadTransfer(account, { transfer_id, payments }) {
  if (payments) return [view.renderPayments(payments, showPaymentCertificate)];
  const contents = await api.verifyCertificate(await api.downloadCertificate(account, transfer_id));
  if (!contents.payments.length) return view.renderCertificate(contents);
  const direction = contents.sender === account.address ? "debit" : "credit";
  const entries = contents.payments.map(
    (payment) => /** @type {const} */ ({ ...payment, direction }),
  );
  return [view.renderPayments(entries, showPaymentCertificate)];
}

async function loadSearchResult() {
  const account = readAccountForm();
  switch (searchKind.value) {
    case "sequence":
      return loadTransfer(
        account,
        await api.findTransferBySequence(account, readInput("sequence")),
      );
    case "transfer":
      return loadTransfer(account, await api.findTransferById(account, readInput("transfer-id")));
    default: {
      // Spaces are part of a memo, so they are dropped only if nothing matches with them.
      const reference = getElement("reference", HTMLInputElement).value;
      const from = readDateBound("first-day", "00:00:00.000");
      const filter = { reference, from, to: readDateBound("last-day", "23:59:59.999") };
      if (
        reference !== reference.trim() &&
        !(await api.searchPayments(account, filter)).entries.length
      ) {
        filter.reference = reference.trim();
      }
      return loadSearchPage(filter, []);
    }
  }
}

/** @param {() => Promise<Node[]>} loadResult */
function showCertificate(loadResult) {
  const section = getElement("certificate-section", HTMLElement);
  void certificateOutput
    .showResult(loadResult)
    .then(() => section.scrollIntoView({ block: "nearest" }));
}

/** @param {api.Payment} payment */
function showPaymentCertificate({ transfer_id, output_index }) {
  showCertificate(async () => {
    const file = await api.downloadCertificate(readAccountForm(), transfer_id, output_index);
    const button = view.renderDownloadButton(file, `${transfer_id}-${output_index}.cert`);
    return [...view.renderCertificate(await api.verifyCertificate(file)), button];
  });
}

function showSearchFields() {
  for (const fields of searchForm.querySelectorAll("fieldset")) {
    fields.disabled = fields.name !== searchKind.value;
  }
}

// No result stays beside another account's address.
getElement("address", HTMLInputElement).addEventListener("input", () => {
  for (const output of [accountOutput, searchOutput, certificateOutput]) output.clearResult();
});

accountForm.addEventListener("submit", (event) => {
  event.preventDefault();
  void accountOutput.showResult(loadAccount);
  searchForm.reset();
  showSearchFields();
  void searchOutput.showResult(loadSearchResult);
});

searchKind.addEventListener("change", showSearchFields);

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  if (!accountForm.reportValidity()) return;
  certificateOutput.clearResult();
  void searchOutput.showResult(loadSearchResult);
});

fileInput.addEventListener("change", () => {
  const file = fileInput.files?.[0];
  if (!file) return;
  // Selecting the same path again must fire another event.
  fileInput.value = "";
  showCertificate(async () => {
    const result = await api
      .verifyCertificate(file)
      .then(view.renderCertificate, (/** @type {unknown} */ error) => [view.renderError(error)]);
    return [view.createElement("p", "hint", `File: ${file.name}`), ...result];
  });
});
