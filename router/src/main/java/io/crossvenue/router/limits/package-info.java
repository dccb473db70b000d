/**
 * Lets shards share a venue's message limits by demand. Leaders pass each other the messages that they have not spent,
 * outside the log. It touches only the gateways' shares and the links between routers, and has no part in safety.
 */
package io.crossvenue.router.limits;
