/**
 * Shows where a finished run's time went, from the files in its folder. It reads orders through the audit, and knows
 * nothing of live processes.
 */
package io.crossvenue.lab.breakdown;
