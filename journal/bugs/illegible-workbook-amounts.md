# A workbook paid an amount that its color or its column hid

These checks were removed with the introduction of [control totals](../control-totals.md).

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

Whether a shape over part of a cell hides its digits depends on the reader's fonts. Charts, other shapes and custom table styles were not attempted. Pictures follow below.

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

**Not fixed.** The automatic color on black depends on the program: `known_issue_amount_in_the_automatic_color_on_black`.
Wrapped text leaves the height of a row to the program, so a `oneCellAnchor` in such a workbook covers nothing.

**Regression,** found by a model that reviewed the rule for default text on black: it refused the format `[Color 6]0.00`, whose color `ssfmt` ignores.
That color now counts as unknown. Test: `indexed_color_of_a_number_format_replaces_the_font_color`.

## Pictures, tinted tables, first runs and default widths

The first two were documented limits. A model that tested the clients found the others.

| form | fix | test |
| --- | --- | --- |
| A picture over the whole cell | It hides the amount if its file is a JPEG, or a PNG without an alpha channel or `tRNS`, and it has no margin or transparency effect. | `amount_under_an_opaque_picture_is_an_error` |
| White in `TableStyleMedium9` to `14` and `23` to `28` | They count as light. 9 to 14 do not with an emphasized column or a total row, which are dark. | `white_amount_in_a_light_table_is_an_error` |
| A first run without properties | It has the cell's color. | `first_run_without_properties_has_the_color_of_its_cell` |
| `defaultColWidth` | Below 8 it counts as the column's width. Programs write their own defaults above that, and may widen such a column. | `narrow_default_width_applies_to_a_column_without_its_own` |

We wrote six workbooks with XlsxWriter, and saved each again with LibreOffice. The four with an opaque picture over the amounts are refused, and were
accepted before. The eight with a translucent picture, or one beside the amounts, are accepted.

**Not fixed.**

- A picture with an alpha channel can be a screenshot or a stamp. Only its pixels over the digits tell which, and where the digits are depends on the
  reader's fonts. We built no decoder for the case that every pixel is opaque: `known_issue_amount_under_a_picture_with_an_alpha_channel`.
- The bands of `TableStyleMedium8` and `22` alternate between a light gray and one on which white is legible: `known_issue_white_amount_in_a_gray_table`.

**Cost.** Up to eight image headers of 1 MiB are read.

## Clipped texts

A model that tested the clients had the text `14200.50` paid from a column that displayed `142`. The width check now covers a text that does not wrap,
if a cell on the side of its overflow is not empty: `text_amount_that_a_neighbor_clips_is_an_error` replaces the expected failure.

**Regression,** found by a model that reviewed it: `4200.500000` was refused where only zeros were clipped. Test: `text_amount_may_lose_only_the_zeros_that_end_its_fraction`.

**Not fixed.** That model still had a text paid that the sheet's edge, a low row or a cell behind a narrow empty column clipped, and one on a right-to-left sheet or with the alignment
`fill` or `centerContinuous`: `known_issue_text_amount_that_is_clipped_behind_a_narrow_empty_column`.
