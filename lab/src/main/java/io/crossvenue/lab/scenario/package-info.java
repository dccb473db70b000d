/**
 * Reads a scenario's file, fills in its defaults and checks its events. It may use the settings of routers and venues,
 * and it runs nothing.
 */
package io.crossvenue.lab.scenario;
