# A joined ROOT file described only its last block

## The problem

Each exported ROOT file held its block's record as a named text, `kestrel_block`. Physicists join files with ROOT's `hadd`, which merges trees but keeps texts as numbered cycles of one key. A reader gets the last cycle. After joining 22 files, a yield that was normalised by that record was 22 times too large, with no error.

## Options

1. **Keep the text, and add a tree.** Old scripts would go on working, and would go on giving the wrong yield after `hadd`. Rejected.
2. **A tree whose `record` branch is a string.** This was the first attempt. It passed with go-hep's reader. ROOT's own `hadd` died with a corrupt heap on 16 real files, and on two files with records of 330 and 116,219 bytes. The leaves' stated lengths were right. With `-ff`, which copies baskets without reading them, it passed. So `hadd` appears to size a string's buffer by the first file.
3. **A tree whose `record` branch is a list of bytes**, beside plain branches for the numbers that a yield needs. `hadd` joined the same two files with and without `-ff`, and uproot read every record back.

## The choice

The third. The text is gone from ROOT files, so an old script fails loudly, and the changelog has the upgrade step. A resumed export still reads the text in older files. Parquet files keep their metadata.

Menus had the same fault, since only the first menu of a file was stored, as `kestrel_menu`, without its version. Every menu is now also stored under its version.
