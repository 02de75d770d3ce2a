# Families of tables
