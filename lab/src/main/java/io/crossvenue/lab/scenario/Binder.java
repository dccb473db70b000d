package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.crossvenue.config.YamlTree;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Turns a tree into records, and Jackson's failures into complaints that name the key and its line. */
final class Binder {
    private static final ObjectMapper MAPPER = YamlTree.strictMapper().build();

    private final Outline outline;

    Binder(Outline outline) {
        this.outline = outline;
    }

    <T> T bind(JsonNode tree, String path, Class<T> type) {
        try {
            return MAPPER.treeToValue(tree, type);
        } catch (JsonMappingException e) {
            String at = path;
            for (JsonMappingException.Reference step : e.getPath()) {
                at = Outline.join(at, step.getFieldName() == null ? step.getIndex() : step.getFieldName());
            }
            throw explain(e, at);
        } catch (JsonProcessingException e) {
            throw outline.complaint(path, e.getOriginalMessage());
        }
    }

    private IllegalArgumentException explain(JsonMappingException failure, String path) {
        if (failure instanceof UnrecognizedPropertyException unknown) {
            String known = Objects.requireNonNullElse(unknown.getKnownPropertyIds(), List.of()).stream()
                    .map(Object::toString)
                    .filter(key -> !key.equals(ScenarioFile.SOURCE))
                    .sorted()
                    .collect(Collectors.joining(", "));
            return outline.complaint(path, "unknown key " + path + (known.isEmpty() ? "" : "; known there: " + known));
        }
        if (failure instanceof ValueInstantiationException && failure.getCause() != null) {
            String problem = String.valueOf(failure.getCause().getMessage());
            return outline.complaint(Outline.join(path, problem.split(" ", 2)[0]), Outline.join(path, problem));
        }
        if (failure instanceof MismatchedInputException wrong && wrong.getTargetType() != null) {
            return outline.complaint(path, path + " must be " + describe(wrong.getTargetType()));
        }
        return outline.complaint(path, path + ": " + failure.getOriginalMessage());
    }

    private static String describe(Class<?> type) {
        if (type.isEnum()) {
            return Arrays.stream(type.getFields())
                    .map(constant -> constant.getAnnotation(JsonProperty.class).value())
                    .collect(Collectors.joining(", ", "one of ", ""));
        }
        if (type.isRecord() || Map.class.isAssignableFrom(type)) {
            return "a map of keys";
        }
        if (Collection.class.isAssignableFrom(type)) {
            return "a list";
        }
        return switch (type.getSimpleName()) {
            case "int", "long", "Integer", "Long" -> "a whole number";
            case "boolean", "Boolean" -> "true or false";
            case "String" -> "text";
            default -> "a number";
        };
    }
}
