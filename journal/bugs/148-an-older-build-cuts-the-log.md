# An older build cut the map from today's log

One start of an earlier build's coordinators on today's directories erased every volume from all three logs. The log had gained kinds of entry and kept its format's number,
and a record that passed its checksum and did not decode was taken for a torn end.

The format is now 3, which earlier builds refuse untouched. Format 2 is read as it is. A whole record that does not decode stops the start.

Tests: `format_2_is_read_and_never_written` and `a_whole_record_of_an_unknown_kind_is_no_torn_end`. Cost: the new number.

Found by: a separate check of the operator's tools.
