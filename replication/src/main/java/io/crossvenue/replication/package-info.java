/**
 * What the router sees of replication: a {@code Replica}, the {@code StateMachine} that it drives, and the placement of
 * replicas on routers. The module treats entries as bytes, and uses only {@code platform}.
 */
package io.crossvenue.replication;
