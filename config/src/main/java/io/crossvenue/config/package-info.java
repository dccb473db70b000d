/**
 * Reads and checks what operators write: the cluster's YAML file, and sheets of contracts and traders. It also loads
 * adapters and carries out {@code init}. It may read and write files and use the router's types, and it knows nothing
 * of the API.
 */
package io.crossvenue.config;
