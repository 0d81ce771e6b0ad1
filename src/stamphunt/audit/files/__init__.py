"""Judges the logs of the scripted files on the history nodes, and audits the files."""
