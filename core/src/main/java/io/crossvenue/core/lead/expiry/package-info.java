/**
 * Gets orders off their venues in time. It foresees how the cancels of expiring orders would queue, and starts them
 * early enough.
 */
package io.crossvenue.core.lead.expiry;
