/** Builds and replays blocks: a parent state and a body yield entries and the next state. */
package coop.cirrane.ledger.execution;
