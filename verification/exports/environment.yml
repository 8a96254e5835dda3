# The real exporters that matrix.py drives. README.md says how to use it.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.11
  - pyarrow=23.0.1
  - pandas=3.0
  - fastparquet
  - polars
  - python-duckdb
  - pyspark=4.1.2
  - openjdk=17
  - postgresql
  - mysql-server
  - mysql-client
  - zstd
  - lz4
