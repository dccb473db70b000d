/**
 * The bytes of log entries and snapshots, which must stay readable in later releases. It may use only the core.
 */
package io.crossvenue.router.format;
