/**
 * The benchmarks {@code calls} and {@code bystander}, which time one trader's calls over HTTP, FIX and the command
 * line. They run on a {@code lab.cluster}, which they reach as a trader would.
 */
package io.crossvenue.lab.calls;
