/** One timed run of all benchmark scenarios, in which each host follows the same schedule. */
package coop.cirrane.testbed.scenario;
