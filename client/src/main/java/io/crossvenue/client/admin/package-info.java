/**
 * The operators' commands under {@code crossvenue admin}, including the reconciliation with the venues' records. They
 * may use {@code client} and {@code client.trade}, and reach a cluster only over HTTP.
 */
package io.crossvenue.client.admin;
