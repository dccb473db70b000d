/**
 * Reads and checks what operators write: the cluster's YAML file, and sheets of contracts and traders. It also loads
 * adapters and carries out {@code init}. It may read and write files and use the router's types, and it knows nothing
 * of the API.
 *
 * <p>If a file lists five or more routers and has no {@code replicas}, a router on an empty folder opens no port until
 * another has told it the number.
 */
package io.crossvenue.config;
