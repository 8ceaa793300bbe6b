/** The key-value table under the state: its keys, rows, namespaces and writes. */
package coop.cirrane.ledger.table;
