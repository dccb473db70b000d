package io.crossvenue.labcli.console;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;

/** Skips a test class where there is no browser, unless {@code -Dbrowser.required=true} makes that a failure. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@EnabledIf("io.crossvenue.labcli.console.Browser#installedOrRequired")
@Tag("slow")
@interface InBrowser {}
