/**
 * The traders' commands, such as {@code buy}, {@code book} and {@code export}. They reach a cluster only over its HTTP
 * API, and do not use the operators' commands.
 */
package io.crossvenue.client.trade;
