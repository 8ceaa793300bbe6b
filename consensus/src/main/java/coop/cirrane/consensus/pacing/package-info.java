/** View timeouts, and the leaders that currently receive work. These affect liveness only. */
package coop.cirrane.consensus.pacing;
