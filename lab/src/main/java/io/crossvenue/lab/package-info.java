/**
 * The lab plays scenarios, on real processes or in the simulator, and audits their records. This package gives it the
 * scenarios and JVM options that the build packed. Nothing of the lab is on a router's class path.
 */
package io.crossvenue.lab;
