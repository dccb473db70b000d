/**
 * The lab's commands, such as {@code demo}, {@code up}, {@code run} and {@code sim}. They may use any module, and no
 * other module may use them.
 */
package io.crossvenue.labcli;
