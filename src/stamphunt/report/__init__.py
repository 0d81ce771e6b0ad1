"""HTML, JUnit and text renderings of a verdict."""
