"""Linearizable key-value stores: SQLite and etcd."""
