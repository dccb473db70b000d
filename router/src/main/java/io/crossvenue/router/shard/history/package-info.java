/**
 * A leader's search for history that its log has lost. It compares the venues' lists of children with the ledger and
 * the archive. It may use {@code router.shard.leader}, and does not use the replica that runs it.
 *
 * <p>A leader asks for each venue's list about every 10 s. With more than ten resting children it asks every 2 s, or
 * waits a second for each 800 if that is longer. With more than 200 it also reads the venue's latest fills every
 * second, so that a fill whose report was lost is found however many children rest.
 *
 * <p>A new order's id can share its hash with a forgotten one, and is then refused too. With the most hashes that a
 * shard keeps, that is one id in 11 million.
 */
package io.crossvenue.router.shard.history;
