"""Replica scanners, hash trees and the auditor."""
