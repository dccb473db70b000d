package io.crossvenue.api.fix.session;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixLink;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.nio.charset.StandardCharsets;

/**
 * Whether a connection's text is UTF-8 or ISO-8859-1, which is what stock engines send. Answers are written in the same,
 * so that a trader's ids return byte for byte.
 */
final class SessionCharset {
    private static final char NOT_UTF_8 = '\uFFFD';

    private final FixLink link;
    private String declared = "";

    SessionCharset(FixLink link) {
        this.link = link;
    }

    /** Only a Logon can choose it in time for the reports that follow a reconnection. */
    void declaredBy(Inbound logon) {
        declared = logon.has(Tag.MESSAGE_ENCODING) ? logon.text(Tag.MESSAGE_ENCODING) : "";
        if (declares("ISO-8859-1")) {
            link.writeLatin1();
        }
    }

    String text(FixFields fields, int tag) {
        String text = fields.text(tag);
        // Text that ISO-8859-1 cannot hold went out as UTF-8, and comes back so.
        if (text.indexOf(NOT_UTF_8) < 0 && !(declares("ISO-8859-1") && FixWriter.isLatin1(text))) {
            return text;
        } else if (declares("UTF-8")) {
            throw new BadField(tag, BadField.WRONG_FORMAT, "tag " + tag + " must be UTF-8, as the Logon said");
        }
        link.writeLatin1();
        return fields.text(tag, StandardCharsets.ISO_8859_1);
    }

    /** Whether these bytes are one name in the declared charset, and another as the UTF-8 that this session also sends. */
    boolean isAmbiguous(FixFields fields, int tag) {
        if (!declares("ISO-8859-1")) {
            return false;
        }
        String declaredText = fields.text(tag, StandardCharsets.ISO_8859_1);
        return !declaredText.equals(text(fields, tag)) && declaredText.chars().noneMatch(Character::isISOControl);
    }

    private boolean declares(String name) {
        return declared.equalsIgnoreCase(name);
    }
}
