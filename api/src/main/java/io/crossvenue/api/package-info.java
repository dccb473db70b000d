/**
 * What the HTTP and FIX ports share: an API thread, its view of the cluster, and the clock that dates each request. The
 * ports reach orders only through {@code router.front}. This package uses neither port.
 */
package io.crossvenue.api;
