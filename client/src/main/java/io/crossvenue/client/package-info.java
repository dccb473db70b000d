/**
 * What the traders' and operators' commands share: choosing a router, repeating a call safely, and printing its answer.
 * It reaches a cluster only over the HTTP API.
 */
package io.crossvenue.client;
