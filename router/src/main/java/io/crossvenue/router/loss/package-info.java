/**
 * The limit on daily loss, away from any order's path. Each shard's leader works out what traders have lost there. Every router
 * adds that up, and saves breaches in the desk. The ledgers then refuse and cancel those traders' orders.
 */
package io.crossvenue.router.loss;
