/**
 * Prices, sizes and fees as whole numbers. Prices are ten-thousandths of a dollar, money is millionths, and sizes are
 * hundredths of a contract. It uses only the core's root package.
 */
package io.crossvenue.core.money;
