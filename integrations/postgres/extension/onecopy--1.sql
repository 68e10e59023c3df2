CREATE FUNCTION onecopy_stats(OUT name text, OUT value bigint) RETURNS SETOF record
AS 'MODULE_PATHNAME' LANGUAGE C;

CREATE VIEW onecopy_stats AS SELECT * FROM onecopy_stats();
