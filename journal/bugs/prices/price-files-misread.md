# Four kinds of price file were misread or refused

**Found by.** Rebuilding other products' public bug reports.

**How it showed.** A row that lacked a cell gave its later prices to the wrong markets. A time with a zone's name and no offset was read as UTC. Files in UTF-16, and files with headings over three rows, were refused for other reasons.

**Cause.** A row only had to reach its first price. The parser of local times ignores a zone's name. Bytes were always read as UTF-8, and headings from one row.

**Fix.** A short row and a zone with no offset are refused, with their line. A zone's name alone is ambiguous when clocks go back. The byte-order mark chooses the encoding. A row that names only the time takes its other headings from the rows above.

**Test.** `a_row_that_lacks_a_cell_is_refused`, `a_zone_without_an_offset_is_not_taken_for_utc`, `a_file_in_utf_16_reads_like_the_clean_one`, `headings_may_take_several_rows`.
