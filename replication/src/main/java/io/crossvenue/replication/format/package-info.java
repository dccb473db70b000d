/**
 * Checksummed envelopes, and checked reading of bytes from a disk or a peer. It uses no other package of the project.
 */
package io.crossvenue.replication.format;
