/**
 * What every part of a leader works with: its proposals for the log, its settings, and its one thread. Orders queue
 * here for a decision, and a job that visits many orders runs in slices, so that it holds up nobody else.
 */
package io.crossvenue.core.lead.jobs;
