# Run by ../build, which sets PG_CONFIG and RUST_LIB.
MODULE_big = onecopy
OBJS = archive.o backup.o branch.o deleted.o instance.o onecopy.o orphans.o settings.o smgr.o waits.o wal.o
EXTENSION = onecopy
DATA = onecopy--1.sql onecopy--1--2.sql onecopy--2--3.sql
SHLIB_LINK = $(RUST_LIB) -Wl,--gc-sections,--exclude-libs=ALL

PGXS := $(shell $(PG_CONFIG) --pgxs)
include $(PGXS)
