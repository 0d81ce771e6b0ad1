"""Launcher, machine agent and coordinator."""
