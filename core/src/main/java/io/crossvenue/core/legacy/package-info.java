/**
 * The rules of earlier releases, kept only so that their logs replay to the same state. They must never change. The
 * ledger calls them, so they may use orders and corrections, and not the ledger.
 *
 * <p>Three kinds of code for old data cannot be moved here. A command must be in the package of its sealed interface,
 * as {@code TombstoneCommand} is. A check that differs between releases by one condition asks {@code LedgerRules}
 * where it stands. A stored type gives its own default to a part that an earlier release did not store.
 * {@code router.legacy} has the router's share.
 */
package io.crossvenue.core.legacy;
