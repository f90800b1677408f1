# The check of the promises after the third release

The check is in progress.
