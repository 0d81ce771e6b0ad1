"""Scripted files: their scripts, their log and their rule. No I/O."""
