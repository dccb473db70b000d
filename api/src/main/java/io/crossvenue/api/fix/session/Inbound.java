package io.crossvenue.api.fix.session;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A trader's message, valid only during the call that delivers it. Each getter may throw {@link BadField}. */
public record Inbound(FixFields fields, SessionCharset charset) {
    public String type() {
        return text(Tag.MSG_TYPE);
    }

    public long sequence() {
        return number(Tag.MSG_SEQ_NUM);
    }

    /** Whether the trader says that it may have sent this before. */
    public boolean resent() {
        return flag(Tag.POSS_DUP_FLAG) || flag(Tag.POSS_RESEND);
    }

    /** When the message was first numbered. A SequenceReset stands for others, and need not say. */
    public long firstSentMicros() {
        boolean replayed = flag(Tag.POSS_DUP_FLAG) && !type().equals("4");
        return micros(replayed ? Tag.ORIG_SENDING_TIME : Tag.SENDING_TIME);
    }

    public boolean has(int tag) {
        return fields.has(tag);
    }

    public boolean flag(int tag) {
        return has(tag) && oneOf(tag, "YN") == 'Y';
    }

    /** Text that can be sent back byte for byte. */
    public String text(int tag) {
        return read(tag, () -> charset.text(fields, tag));
    }

    public @Nullable String optionalText(int tag) {
        return has(tag) ? text(tag) : null;
    }

    /** Account(1), which must be exact, since another reading would be another customer. */
    public @Nullable String account() {
        String name = optionalText(Tag.ACCOUNT);
        if (name != null && charset.isAmbiguous(fields, Tag.ACCOUNT)) {
            throw new BadField(
                    Tag.ACCOUNT,
                    BadField.WRONG_VALUE,
                    "Account(1) is one name in ISO-8859-1 and another in UTF-8; log on with MessageEncoding(347)=UTF-8");
        }
        return name;
    }

    /** A character, of those that FIX 4.4 defines for the tag. */
    public char oneOf(int tag, String defined) {
        char value = read(tag, () -> fields.character(tag));
        if (defined.indexOf(value) < 0) {
            throw new BadField(tag, BadField.WRONG_VALUE, "tag " + tag + " has a value that FIX 4.4 does not define");
        }
        return value;
    }

    public long number(int tag) {
        return read(tag, () -> fields.number(tag));
    }

    public long number(int tag, long least, long most) {
        long number = number(tag);
        if (number < least || number > most) {
            throw new BadField(tag, BadField.WRONG_VALUE, "tag " + tag + " must be from " + least + " to " + most);
        }
        return number;
    }

    public BigDecimal decimal(int tag) {
        String text = text(tag);
        int digits = 0;
        for (int at = 0; at < text.length(); at++) {
            digits += text.charAt(at) >= '0' && text.charAt(at) <= '9' ? 1 : 0;
        }
        int marks = (text.startsWith("-") ? 1 : 0) + (text.contains(".") ? 1 : 0);
        if (digits == 0 || digits + marks < text.length()) {
            throw new BadField(tag, BadField.WRONG_FORMAT, "tag " + tag + " must be a decimal number");
        }
        return new BigDecimal(text);
    }

    public long micros(int tag) {
        return read(tag, () -> fields.micros(tag));
    }

    /** The entries of a repeating group, each as the message from that entry onward. */
    public List<Inbound> group(int countTag, int firstTag) {
        return checked(firstTag, () -> fields.group(countTag, firstTag)).stream()
                .map(entry -> new Inbound(entry, charset))
                .toList();
    }

    /** For a group's entry, where later entries may repeat the tag. */
    public long firstMicros(int tag) {
        return checked(tag, () -> fields.micros(tag));
    }

    /** The same for a date. */
    public LocalDate firstDate(int tag) {
        try {
            return LocalDate.parse(checked(tag, () -> fields.text(tag)), DateTimeFormatter.BASIC_ISO_DATE);
        } catch (DateTimeParseException e) {
            throw new BadField(tag, BadField.WRONG_FORMAT, "tag " + tag + " must be a date, as YYYYMMDD");
        }
    }

    private <T> T read(int tag, Supplier<T> getter) {
        int count = fields.count(tag);
        if (count == 0) {
            throw new BadField(tag, BadField.MISSING, "tag " + tag + " is missing");
        }
        if (count > 1) {
            throw new BadField(tag, BadField.REPEATED, "tag " + tag + " appears more than once");
        }
        return checked(tag, getter);
    }

    private static <T> T checked(int tag, Supplier<T> getter) {
        try {
            return getter.get();
        } catch (MalformedException e) {
            throw new BadField(tag, BadField.WRONG_FORMAT, String.valueOf(e.getMessage()));
        }
    }
}
