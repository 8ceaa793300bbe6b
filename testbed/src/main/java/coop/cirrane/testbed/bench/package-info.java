/** The open-loop load generator, its recordings and the reports on them. */
package coop.cirrane.testbed.bench;
