package io.crossvenue.core;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a size in a record that is stored. It is written as a number of contracts, as releases up to 0.4.0 wrote it. Without
 * this mark their data would be read as a hundredth of what it says.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.METHOD, ElementType.PARAMETER})
public @interface Hundredths {}
