/**
 * Checks the limit on daily loss, away from any order's path. It reads each shard's positions, and saves where a loss counts
 * from, and each breach, in the desk. The ledgers then refuse and cancel the trader's orders.
 */
package io.crossvenue.router.loss;
