/** The input is not a well-formed document. */
export class FormatError extends Error {}

/** The input is JSON, but no kind of proof. */
export class NotAProofError extends FormatError {}

/** The input is well formed, and a verification step failed. */
export class VerificationError extends Error {}

/** The input may be genuine, but another file is needed to tell. It is not a verdict. */
export class MissingProofError extends Error {}

/** The proof needs a later rules version than this verifier implements. It is not a verdict. */
export class UnsupportedRulesError extends Error {
  /**
   * @param {number} epochNumber
   * @param {number} rulesVersion
   */
  constructor(epochNumber, rulesVersion) {
    super(`epoch ${epochNumber} has rules_version ${rulesVersion}, which needs a newer verifier`);
  }
}

/**
 * @param {unknown} condition
 * @param {string} failureMessage
 * @returns {asserts condition}
 */
export function checkProof(condition, failureMessage) {
  if (!condition) throw new VerificationError(failureMessage);
}

/**
 * @param {unknown} condition
 * @param {string} failureMessage
 * @returns {asserts condition}
 */
export function checkFormat(condition, failureMessage) {
  if (!condition) throw new FormatError(failureMessage);
}

/**
 * @template {string | number} T
 * @param {string} fieldName
 * @param {T} actual
 * @param {T} expected
 */
export function checkEqual(fieldName, actual, expected) {
  checkProof(actual === expected, `${fieldName} is ${actual}, expected ${expected}`);
}
