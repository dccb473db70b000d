/**
 * The traders of a run. They send a scenario's orders on time, repeat those in doubt, and record what they hear. The
 * simulator runs them too, so they reach routers only through a {@code Dialer}, and time only through {@code platform}.
 */
package io.crossvenue.lab.client;
