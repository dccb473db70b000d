/**
 * Times a bare synced commit, which is the floor under an order's latency on a machine. It is the only package of this
 * module that may use real threads, sockets and disks directly.
 */
package io.crossvenue.replication.probe;
