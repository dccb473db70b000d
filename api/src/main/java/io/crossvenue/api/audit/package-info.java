/** The audit trail of the requests that would change something. API threads only queue entries, and a thread of its own writes the files. */
package io.crossvenue.api.audit;
