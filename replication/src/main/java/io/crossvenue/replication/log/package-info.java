/**
 * A replica's durable state: its log, vote and snapshot, and the witness that shows whether its disk is current. It may
 * use {@code format} and the platform's disks, and speaks to no peer.
 */
package io.crossvenue.replication.log;
