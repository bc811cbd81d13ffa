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

**Tests.** `amount_in_the_color_of_its_background_is_an_error` and `amount_with_more_digits_than_its_column_displays_is_an_error` replace two
expected failures. `known_issue_amount_that_a_conditional_color_hides` remains.

**Cost.** A sheet that displays `###` for an amount needs a wider column.

## Review

A model that reviewed the fix had two legible workbooks refused: one whose system text color had last been white, and one whose palette redefines white.
Both colors now count as unknown: `system_text_color_is_never_white` and `palette_can_redefine_white`.

## Similar colors

`FEFEFE`, or the palette's "white, darker 5%", was still paid on white, because colors had to be equal. They now match within 16 of 255 in each channel, after
their tints: `amount_in_a_color_similar_to_its_background_is_an_error`. A contrast ratio would also refuse yellow on white.

## Table styles and shapes

A white amount is now an error in a table with a light built-in style, and any amount under a filled rectangle or text box that covers its whole cell:
`white_amount_in_a_light_table_is_an_error` and `amount_under_an_opaque_rectangle_is_an_error`. We checked generated files, but rendered none of them.

Whether a shape over part of a cell hides its digits depends on the reader's fonts. Pictures, charts, other shapes and custom table styles were not attempted.

## Inherited fills, anchors and the default text color

A model that tested the wallet had four more hidden amounts paid. Each check had read only one of the forms that the format allows.

| form | fix | test |
| --- | --- | --- |
| A rectangle filled by its style's `fillRef` | It is opaque unless it has its own fill, or the theme has a transparent one. An alpha of 100% is opaque. | `amount_under_a_rectangle_with_a_style_fill_is_an_error` |
| `oneCellAnchor` | Its extent is divided by an upper bound of the cell size. | `amount_under_a_rectangle_with_a_one_cell_anchor_is_an_error` |
| White in `TableStyleMedium15` to `21` | They count as light, unless the first or last column is emphasized, which gives it a dark fill. | `white_amount_in_a_light_table_is_an_error` |
| Default text on black | The system's text color is black if it was last black and the sheet has no table, whose style could replace it. | `amount_in_the_system_text_color_on_black_is_an_error` |

A run of rich text in an unknown color had counted as having the cell's color, which would now have refused yellow on black. It counts as unknown.
We took the table fills from the preset definitions in Apache POI, and rendered no file.

**Not fixed.** `TableStyleMedium8` to `14` and `22` to `28` tint every row, so white text is faint there, but does not have the background's color:
`known_issue_white_amount_in_a_tinted_table`. The automatic color on black depends on the program: `known_issue_amount_in_the_automatic_color_on_black`.
Wrapped text leaves the height of a row to the program, so a `oneCellAnchor` in such a workbook covers nothing.

**Regression,** found by a model that reviewed the rule for default text on black: it refused the format `[Color 6]0.00`, whose color `ssfmt` ignores.
That color now counts as unknown. Test: `indexed_color_of_a_number_format_replaces_the_font_color`.
