# Reading what people write

## The problem

There were two YAML readers. Scenarios went through SnakeYAML's node tree, and the other files through Jackson's streaming parser,
which ignores a second document, gives an alias's name as its value, and reads `0100000` as octal.

## The options

- **Patch the streaming parser.** It can refuse an alias but not resolve one, and sharing a fee between venues is what people use
  aliases for.
- **Let SnakeYAML build the values.** That resolves aliases, but types each value by YAML 1.1: the symbol `0042` becomes 34, and the
  trader `no` becomes false.
- **One tree for all files, with values kept as text.** The key's own type then decides. We chose this: `YamlTree`.

Text has one trap. Jackson takes `""` and `"null"` for a missing number, which is the blank limit again, so both are refused. A
scenario still types its values, because it is merged with the defaults and saved as JSON, and there `null` removes a key.

We refuse every blank, not only those in fees and limits. A list of the dangerous keys would go out of date, and the cost is one clear
error for a harmless `traders:`.

## What a sweep found

We saved the five sample files again in 198 ways, as editors and spreadsheets would. After the changes above one was still misread:
an empty scenario ran the default peak. It is now refused.

Accepting any printable symbol made two old mistakes dangerous, which the rule for names used to catch: `#N/A` in a symbol's cell, and
the second half of a title with a comma and no quotes. Sheets refuse the first by its text, and the second by the row's width, which
needs one well-formed row to compare with.
