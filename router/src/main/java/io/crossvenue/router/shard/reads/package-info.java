/**
 * A replica's answers to reads: orders, lists, searches, streams and reports. They come from its committed ledger and its archive.
 * Nothing here proposes a command, and whatever reads the disk runs on the archive's threads.
 */
package io.crossvenue.router.shard.reads;
