package io.crossvenue.labcli.bench;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/** A number in a trial's report. */
record Figure(Trial trial, String pointer) {
    /** Not a number if the report lacks it, or the run broke a promise: such a figure does not count. */
    double in(JsonNode report) {
        JsonPointer path = JsonPointer.compile(pointer);
        JsonNode parent = report.at(path.head());
        return (parent.isArray() ? parent.valueStream() : Stream.of(parent))
                .map(each -> each.at(path.last()))
                .filter(value -> value.isNumber() && report.path("violations").isEmpty())
                .mapToDouble(JsonNode::asDouble)
                .max()
                .orElse(Double.NaN);
    }
}
