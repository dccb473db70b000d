/**
 * The {@code crossvenue} command, with {@code init}, {@code router} and {@code markets}. It may use {@code client} and
 * {@code config}. It learns of the lab's commands only through {@code ExtraCommands}, so a router runs without the lab.
 */
package io.crossvenue.server;
