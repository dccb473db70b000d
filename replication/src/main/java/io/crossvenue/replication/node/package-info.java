/**
 * Puts replication together for one router: its data folder, its peer port, and each replica from its start until it
 * joins Raft. The module's other packages do not use it, apart from {@code probe}.
 */
package io.crossvenue.replication.node;
