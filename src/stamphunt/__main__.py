"""`python -m stamphunt`."""

from stamphunt.cli.main import main

if __name__ == "__main__":
    main()
