import assert from "node:assert/strict";
import { test } from "node:test";
import { addScheduledVersion } from "../src/index.js";
import { readJsonVector } from "./vectors.js";

for (const { description, versions } of readJsonVector("schedules.json")) {
  test(description, () => {
    /** @type {{index: number, effective_ms: number}[]} */
    let schedule = [];
    for (const [index, { passed_ms, effective_ms, cancels }] of versions.entries()) {
      const result = addScheduledVersion(schedule, { index, effective_ms: effective_ms ?? passed_ms }, passed_ms);
      assert.deepEqual(
        result.cancelled.map((version) => version.index),
        cancels,
      );
      schedule = result.schedule;
    }
  });
}
