# The command line printed invisible letters of a memo

**Found by** a model that tested release 0.5.0. It was a known issue. `order 1001` with U+3164 or U+FE0F after it looked like the plain memo.

**Cause.** Escaping went by general category, and these are letters and marks. **Fix.** It also covers Unicode's default ignorable code points and the blank Braille pattern.
Test: `controls_are_escaped_and_other_text_is_unchanged`.

**Cost.** The variation selector of an emoji appears as `\ufe0f`.
