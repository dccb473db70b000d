/**
 * The part of a ledger that lets any router continue a trader's FIX session: checkpoints, and the epochs that keep an
 * earlier connection's orders out. It uses only the core's root package.
 */
package io.crossvenue.core.session;
