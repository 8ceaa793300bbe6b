/** Stores the instructions of a member's officers, relays them to its nodes, and casts them. */
package coop.cirrane.node.board;
