import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex } from "../src/bytes.js";
import { verifyEd25519 } from "../src/primitives.js";
import { readJsonVector } from "./vectors.js";

test("agrees with every Ed25519 edge case", () => {
  for (const { description, public_key, message, signature, valid } of readJsonVector("ed25519.json")) {
    assert.equal(verifyEd25519(fromHex(public_key), fromHex(message), fromHex(signature)), valid, description);
  }
});
