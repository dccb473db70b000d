/**
 * The {@code bench} command, which plays scenarios with the lab's ordinary commands and compares their figures with the
 * targets. It uses only {@code lab}.
 */
package io.crossvenue.labcli.bench;
