/**
 * The JSON that clients send and see, as {@code openapi.json} describes it. It converts to and from the types of the
 * core and the router, and handles no connection.
 */
package io.crossvenue.api.json;
