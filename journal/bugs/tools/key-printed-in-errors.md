# A secret key was printed when its file was given in the wrong place

**Found by:** the independent check of leads, script `leads/key-printed-in-errors`.

**How it showed:** A key file given as `--deployment`, a card, a charter or a scenario was printed whole in the error, which the
units send to the system journal.

**Cause:** TOML errors quote the line that they cannot read, and JSON errors quote its leading digits. Reading the code found two
more ways. The PEM parser quotes a key whose line ends were lost, and a key given in place of its file's name, as in
`TIDEWATER_KEY`, was printed as a missing file.

**Fix:** Every public text file but a price file, whose errors quote no such line, is read by `cluster::files::read_public`, which
refuses a file that has a line of 64 hex digits or a private key in PEM. PEM errors are no longer passed on. The command line and
Python refuse a key in place of a file name without printing it, and `drill --plot` does not write over a key.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `secrets.rs` in crates/tidewater/tests, and `test_a_key_in_place_of_its_file_is_not_printed` in python/tests.
