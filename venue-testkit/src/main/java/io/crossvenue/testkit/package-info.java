/**
 * The contract test for adapters. Extend {@code AdapterContract}, and put a mock of your venue behind
 * {@code TestVenue}. It drives an adapter through the interfaces in {@code adapter}, and needs no router.
 */
package io.crossvenue.testkit;
