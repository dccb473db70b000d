/**
 * What a ledger remembers so that a trader's cancels reach more than one known order: the bars that keep late submits out,
 * and leases. These classes hold state and judge it. They may use {@code core.order}, and change no order themselves.
 */
package io.crossvenue.core.cancel;
