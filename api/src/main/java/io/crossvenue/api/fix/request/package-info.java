/**
 * Reads a trader's FIX messages as requests, and finds the instructions that the router does not offer. It may use
 * {@code api.fix.session} and the core's types, and it calls no shard.
 */
package io.crossvenue.api.fix.request;
