import { escapeProse, escapeText } from "../../verifier-js/src/text.js";
import { encodeQuery } from "./api.js";
import { formatInteger } from "./format.js";

/** @typedef {Node | string | number | false | null | undefined} Content */

const RIGHT_TO_LEFT_LETTER =
  "[\\u0590-\\u08ff\\ufb1d-\\ufdff\\ufe70-\\ufefc\\u{10800}-\\u{10fff}\\u{1e800}-\\u{1efff}]";
/** Right-to-left words with the numbers and punctuation between them. */
const RIGHT_TO_LEFT_PHRASE = new RegExp(
  `(${RIGHT_TO_LEFT_LETTER}(?:(?:(?!${RIGHT_TO_LEFT_LETTER})\\P{L})*${RIGHT_TO_LEFT_LETTER})*)`,
  "u",
);
/** An escape of escapeText, or of a JSON string. */
const ESCAPE = /(\\u\{[0-9a-f]+\}|\\u[0-9a-fA-F]{4}|\\["\\/bfnrt])/;

/**
 * With {@link createProse}, the only way in which text enters the page. Strings become text nodes with their control characters
 * escaped. Right-to-left phrases are isolated, so that they cannot move the text around them.
 *
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tagName
 * @param {Partial<HTMLElementTagNameMap[T]>} properties
 * @param {Content[]} children
 */
export function createElement(tagName, properties, ...children) {
  const element = document.createElement(tagName);
  Object.assign(element, properties);
  for (const child of children) {
    if (typeof child === "string") element.append(createText(child));
    else if (typeof child === "number") element.append(formatInteger(child));
    else if (child) element.append(child);
  }
  return element;
}

/** @param {string} text */
function createText(text) {
  const parts = text.split(RIGHT_TO_LEFT_PHRASE);
  if (parts.length === 1) return escapeText(text);
  // The numbers at the ends follow the direction of the whole text. If only those at one end joined a phrase, a number
  // before it and a number after it would both be drawn on its left.
  if (parts.length === 3 && !/\p{L}/u.test(parts[0] + parts[2])) return createIsolate("bdi", escapeText(text));
  const span = document.createElement("span");
  span.append(
    ...parts.map((part, index) => (index % 2 === 0 ? escapeText(part) : createIsolate("bdi", escapeText(part)))),
  );
  return span;
}

/**
 * Returns an element in the direction of its first letter, in which each escape reads from left to right.
 *
 * @param {"bdi" | "div"} tagName
 * @param {string} escapedText
 */
function createIsolate(tagName, escapedText) {
  const element = createElement(tagName, { dir: "auto" });
  escapedText.split(ESCAPE).forEach((part, index) => {
    if (part) element.append(index % 2 === 0 ? part : createElement("bdi", { dir: "ltr", textContent: part }));
  });
  return element;
}

/**
 * One line of a member's writing, in the direction of its first letter. It cannot move the text around it.
 *
 * @param {string} line
 */
export function createInlineProse(line) {
  return createIsolate("bdi", escapeProse(line));
}

/**
 * A member's writing, with its lines.
 *
 * @param {string | null | undefined} text
 */
export function createProse(text) {
  if (!text) return undefined;
  const lines = text.replaceAll("\t", "  ").split(/\r\n?|\n/);
  return createElement("div", { className: "prose" }, ...lines.map((line) => createIsolate("div", escapeProse(line))));
}

/**
 * @param {string} pageName
 * @param {import("./api.js").Parameters} parameters
 */
export function getPageUrl(pageName, parameters) {
  return `#/${pageName}?${encodeQuery(parameters)}`;
}

/** @type {(pageName: string, parameters: import("./api.js").Parameters, content: Content) => HTMLElement} */
export const createLink = (pageName, parameters, content) =>
  createElement("a", { href: getPageUrl(pageName, parameters) }, content);
/** @type {(...children: Content[]) => HTMLElement} */
export const createGroup = (...children) => createElement("div", {}, ...children);
/** @type {(...children: Content[]) => HTMLElement} */
export const createControls = (...children) => createElement("div", { className: "controls" }, ...children);
/** @type {(...children: Content[]) => HTMLElement} */
export const createHeading = (...children) => createElement("h1", {}, ...children);
/** @type {(title: string, ...children: Content[]) => HTMLElement} */
export const createSection = (title, ...children) => {
  const section = createElement("section", {}, createElement("h2", {}, title), ...children);
  section.dataset.key = title.replace(/[\d.]/g, "");
  return section;
};
/** @type {(text: string) => HTMLElement} */
export const createNote = (text) => createElement("p", { className: "note" }, text);
/** @type {(text: string) => HTMLElement} */
export const createCode = (text) => createElement("code", {}, text);
/** @type {(status: string, text?: string) => HTMLElement} */
export const createBadge = (status, text = status.replaceAll("_", " ")) =>
  createElement("span", { className: `badge ${status}` }, text);
/** @type {(status: string, text: string) => HTMLElement} */
export const createAlert = (status, text) => createElement("p", { className: `alert ${status}`, role: "alert" }, text);
/** @type {(error: unknown) => HTMLElement} */
export const createErrorAlert = (error) =>
  createAlert("invalid", error instanceof Error ? error.message : String(error));

/**
 * @param {Record<string, Content>} contentByLabel empty values are omitted
 * @param {"fields" | "statistics"} className
 */
export function createFields(contentByLabel, className = "fields") {
  const pairs = Object.entries(contentByLabel)
    .filter(([, content]) => content || content === 0)
    .map(([label, content]) => [createElement("dt", {}, label), createElement("dd", {}, content)]);
  return createElement(
    "dl",
    { className },
    ...(className === "fields" ? pairs.flat() : pairs.map((pair) => createGroup(...pair))),
  );
}

/**
 * @param {string} label
 * @param {string} fileName
 * @param {() => Promise<Blob>} fetchContent
 */
export function createDownloadButton(label, fileName, fetchContent) {
  const button = createElement("button", {}, label);
  button.onclick = async () => {
    const notice = /** @type {HTMLElement} */ (document.querySelector("#notice"));
    notice.replaceChildren();
    try {
      const href = URL.createObjectURL(await fetchContent());
      createElement("a", { href, download: fileName }).click();
      URL.revokeObjectURL(href);
    } catch (error) {
      notice.replaceChildren(createAlert("invalid", `The download failed. ${/** @type {Error} */ (error).message}`));
    }
  };
  return button;
}
