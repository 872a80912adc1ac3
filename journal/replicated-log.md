# The replicated log
