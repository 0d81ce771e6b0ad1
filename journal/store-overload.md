# The reference store under overload, and its cost at scale
