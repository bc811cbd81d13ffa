# A workbook paid an amount that its color or its column hid

**Found by** a model that read the documented limits. A white amount on white, and one that was displayed as `###`, were paid.

**Cause.** Styles were not read, and a width counted only below one digit. We had assumed that any check would refuse ordinary files.

**Fix.** An amount is an error where the file alone shows that it is illegible:

- Its font, a run of its rich text or its number format has exactly the color of its solid fill, or is white without a fill.
- Its digits and separators, scaled by the font size, exceed a stored column width. Padding and currencies are left out as a margin.
  Merged, rotated and shrinking cells are exempt.

We printed 120 generated workbooks with LibreOffice 7.4, in three typefaces, three sizes, three formats and nine widths. All 70 that displayed
the amount are accepted. Of the other 50, 34 are refused; none was before. Counting only the stored digits refused 28.

**Not fixed.** The rest is no property of the file. A conditional color can depend on `TODAY()`, and a width near the limit on the reader's fonts,
so one file is legible for one reader and not for another. Refusing every such file would refuse the usual rule that hides zeros in white.
Similar colors, table styles, pictures and shapes would need a renderer and a threshold, and were not attempted.

**Tests.** `amount_in_the_color_of_its_background_is_an_error` and `amount_with_more_digits_than_its_column_displays_is_an_error` replace two
expected failures. `known_issue_amount_that_a_conditional_color_hides` remains.

**Cost.** A sheet that displays `###` for an amount needs a wider column.

## Review

A model that reviewed the fix had two legible workbooks refused: one whose system text color had last been white, and one whose palette redefines white.
Both colors now count as unknown: `system_text_color_is_never_white` and `palette_can_redefine_white`.
