<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Logs go to standard error, so that a command's own output can be piped. CROSSVENUE_LOG sets the level. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z', UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- The throwaway routers of a rehearsal would log as real ones do. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>rehearsal</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <logger name="io.crossvenue" level="${CROSSVENUE_LOG:-INFO}"/>
  <logger name="io.microraft" level="ERROR"/>
  <!-- Vert.x calls every connection that the other end resets an error. -->
  <logger name="io.vertx.core.net.impl.ConnectionBase" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
