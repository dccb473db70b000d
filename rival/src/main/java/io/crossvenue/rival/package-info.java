/**
 * What a desk might build in place of Crossvenue: QuickFIX/J on a PostgreSQL outbox, with a load of its own. It exists
 * only as a benchmark, and uses no other module.
 */
package io.crossvenue.rival;
