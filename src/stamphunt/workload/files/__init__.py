"""The process `files-N`, which runs and observes scripted files."""
