/** The report on how well orders were executed. It only adds up orders that it is shown. */
package io.crossvenue.core.execution;
