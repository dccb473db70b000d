/**
 * Runs three throwaway routers that trade and replace their leader, so that the JVM has compiled a leader's code before
 * a real takeover. Their disks, network and venues are all in memory.
 */
package io.crossvenue.router.rehearsal;
