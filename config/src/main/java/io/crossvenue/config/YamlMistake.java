package io.crossvenue.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says what is wrong with a YAML text, and where, in the words of someone who edits it. */
final class YamlMistake {
    /** The line of each value, by its JSON pointer. */
    private final Map<String, Integer> lines;

    YamlMistake(Map<String, Integer> lines) {
        this.lines = lines;
    }

    /** To follow the file's name. */
    String explain(JsonProcessingException failure) {
        if (!(failure instanceof JsonMappingException e)) {
            return ": " + failure.getOriginalMessage();
        }
        String pointer = e.getPath().stream()
                .map(step -> "/" + (step.getFieldName() == null ? step.getIndex() : step.getFieldName()))
                .collect(Collectors.joining());
        // A record is built before its unknown keys are noticed, so a misspelt key would be reported as a missing one.
        if (e instanceof ValueInstantiationException unbuilt
                && unbuilt.getType().isRecordType()) {
            List<String> known = Stream.of(unbuilt.getType().getRawClass().getRecordComponents())
                    .map(RecordComponent::getName)
                    .toList();
            for (String key : lines.keySet()) {
                int last = key.lastIndexOf('/');
                if (last == pointer.length() && key.startsWith(pointer) && !known.contains(key.substring(last + 1))) {
                    return at(key, unknownKey(known));
                }
            }
        }
        return at(pointer, complaint(e));
    }

    private String at(String pointer, String complaint) {
        String nearest = pointer + "/" + complaint.split("[ :]", 2)[0].replace('.', '/');
        while (!nearest.isEmpty() && !lines.containsKey(nearest)) {
            nearest = nearest.substring(0, nearest.lastIndexOf('/'));
        }
        return (nearest.isEmpty() ? "" : " line " + lines.get(nearest)) + ": "
                + (pointer.isEmpty() ? "" : pointer.substring(1).replace('/', '.') + ": ") + complaint;
    }

    private static String complaint(JsonMappingException e) {
        if (e instanceof UnrecognizedPropertyException unknown) {
            return unknownKey(unknown.getKnownPropertyIds());
        }
        if (e instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return "must be " + describe(mismatch.getTargetType());
        }
        return e.getCause() == null || e.getCause() instanceof JsonProcessingException
                ? e.getOriginalMessage()
                : String.valueOf(e.getCause().getMessage());
    }

    private static String unknownKey(Collection<?> known) {
        return "unknown key; the keys here are "
                + known.stream().map(String::valueOf).sorted().collect(Collectors.joining(", "));
    }

    private static String describe(Class<?> type) {
        if (Collection.class.isAssignableFrom(type)) {
            return "a list";
        }
        if (type.isEnum()) {
            return "one of "
                    + new ObjectMapper()
                            .valueToTree(type.getEnumConstants())
                            .valueStream()
                            .map(JsonNode::asText)
                            .collect(Collectors.joining(", "));
        }
        return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
            case "int", "integer", "long" -> "a whole number";
            case "bigdecimal", "double" -> "a number";
            case "boolean" -> "true or false";
            case "string", "path", "uri" -> "text";
            default -> "a set of keys and values";
        };
    }
}
