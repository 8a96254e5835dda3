# The Python that the tests drive Permacode with, and its linters. bin/install-python installs it.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.11
  - pyarrow=23.0.1
  - libarrow-flight=23.0.1
  - pandas=3.0
  - pandas-stubs=3.0
  - polars=1.44
  - hatchling=1.32
  - pyroaring=1.0.4
  - pyspark=4.1.2
  - ruff=0.16.9
  - mypy=2.3.0
