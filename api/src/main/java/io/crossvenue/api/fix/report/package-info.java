/**
 * Turns the states of a trader's orders into execution reports, and remembers how much a session has been told. It may
 * use {@code api.fix.session} and {@code api.fix.request}, and it changes no order.
 */
package io.crossvenue.api.fix.report;
