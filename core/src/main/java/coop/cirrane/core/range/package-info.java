/** What nodes sign about ballots from rules version 4 on: range records and fences. */
package coop.cirrane.core.range;
